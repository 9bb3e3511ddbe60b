"""Print the busiest threads of a profile, each with its innermost methods of Muro."""

import argparse
import collections
import re
from pathlib import Path

THREAD_COUNT = 8
METHOD_COUNT = 10


def main() -> None:
    """Print percentages of all samples, without those of idle polling."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=Path, help="async-profiler's collapsed stacks, by thread")
    methods: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for line in parser.parse_args().profile.read_text().splitlines():
        stack, sample_count = line.rsplit(" ", 1)
        frames = stack.split(";")
        thread = re.sub(r"[-#]?\d+| tid=|[\[\]]", "", frames[0])
        own = [frame for frame in frames if frame.startswith("dev/muro") and "Lambda" not in frame]
        if "idle-poll" not in thread:
            methods[thread][(own or frames)[-1].rsplit("/", 1)[-1][:50]] += int(sample_count)
    total = sum(counts.total() for counts in methods.values())
    print(f"{total} samples")
    for thread, counts in sorted(methods.items(), key=lambda item: -item[1].total())[:THREAD_COUNT]:
        shares = (f"{name} {100 * n / total:.1f}" for name, n in counts.most_common(METHOD_COUNT))
        print(f"{thread} {100 * counts.total() / total:.0f}%: {', '.join(shares)}")


if __name__ == "__main__":
    main()
