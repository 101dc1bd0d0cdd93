"""Prints seeded input for a program: invent.py KIND NUMBER..."""

import random
import sys

chance = random.Random(1)
BASES, AMINO_ACIDS = "ACGT", "ACDEFGHIKLMNPQRSTVWY"


def sequence(length: int, letters: str = BASES) -> str:
    return "".join(chance.choices(letters, k=length))


def mutated(text: str, rate: float, letters: str = BASES) -> str:
    return "".join(chance.choice(letters) if chance.random() < rate else each for each in text)


def family(count: int, length: int, letters: str = BASES) -> list[str]:
    members = [sequence(length, letters)]
    while len(members) < count:
        parent = members.pop(chance.randrange(len(members)))
        members += [mutated(parent, 0.05, letters) for _ in range(2)]
    return members


def genome(length: int) -> None:
    print(f">chr1\n{sequence(length)}")


def reads(length: int, count: int, size: int) -> None:
    """Of a relative of the genome of that length."""
    sample = mutated(sequence(length), 0.002)
    for number in range(count):
        start = chance.randrange(length - size)
        print(f"@r{number}\n{mutated(sample[start : start + size], 0.04)}\n+\n{'I' * size}")


def fasta(count: int, length: int, letters: str = BASES) -> None:
    for number, member in enumerate(family(count, length, letters)):
        print(f">t{number}\n{member}")


def proteins(count: int, length: int) -> None:
    fasta(count, length, AMINO_ACIDS)


def nexus(count: int, length: int) -> None:
    print(f"#NEXUS\nbegin data;\ndimensions ntax={count} nchar={length};\nformat datatype=dna;\nmatrix")
    for number, member in enumerate(family(count, length)):
        print(f"t{number} {member}")
    print(";\nend;")


def cnf(variables: int, clauses: int) -> None:
    print("p cnf", variables, clauses)
    for _ in range(clauses):
        print(*(each * chance.choice((1, -1)) for each in chance.sample(range(1, variables + 1), 3)), 0)


if __name__ == "__main__":
    globals()[sys.argv[1]](*map(int, sys.argv[2:]))
