load(":rules.bzl", "count_lines", "generate")

platform(name = "host")

# Bazel downloads these outputs only when "total" must run.
[generate(
    name = "part%d" % number,
    line_count = 100000 if number < 4 else 100,
    tags = ["manual"],
) for number in range(40)]

count_lines(
    name = "total",
    srcs = [":part%d" % number for number in range(40)] + ["input.txt"],
)
