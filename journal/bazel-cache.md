# Bazel's cache
