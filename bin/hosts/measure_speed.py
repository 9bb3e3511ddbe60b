"""Print the seconds that one core takes for fixed work, to compare the hosts of a run."""

import os
import random
import time

KEY_COUNT = 1_000_000
SYSTEM_CALL_COUNT = 300_000


def main() -> None:
    """Sort random keys, which misses the caches, and then write to and read from a pipe."""
    start_time = time.perf_counter()
    generator = random.Random(1)
    sorted(generator.random() for _ in range(KEY_COUNT))
    reader, writer = os.pipe()
    for _ in range(SYSTEM_CALL_COUNT):
        os.write(writer, b"x")
        os.read(reader, 1)
    print(f"{time.perf_counter() - start_time:.2f}")


if __name__ == "__main__":
    main()
