load(":rules.bzl", "concatenate")

platform(name = "host")

concatenate(
    name = "first",
    tags = ["manual"],
)

concatenate(
    name = "second",
    srcs = [":first"],
)
