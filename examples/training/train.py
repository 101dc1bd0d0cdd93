"""Trains a small network to tell three spirals apart: train.py EPOCHS.

Three things must be saved for a restored run to match an undisturbed one: the weights, the optimiser's
momentum and the generator that shuffles the batches. PyTorch needs the same three.
"""

import pickle
import sys
from pathlib import Path

import numpy as np

from tidepool import guest

STATE = Path("state.pickle")
POINTS, CLASSES, WIDTH, BATCH = 20_000, 3, 64, 100
RATE, MOMENTUM = 0.02, 0.9


def spirals():
    generator = np.random.default_rng(0)
    labels, radius = generator.integers(CLASSES, size=POINTS), generator.random(POINTS)
    angle = 2 * np.pi * labels / CLASSES + 9 * radius + generator.normal(0, 0.3, POINTS)
    return np.stack([radius * np.cos(angle), radius * np.sin(angle), np.ones(POINTS)], axis=1), labels


def fresh_state():
    generator = np.random.default_rng(1)
    shapes = ((3, WIDTH), (WIDTH, WIDTH), (WIDTH, CLASSES))
    weights = [generator.normal(0, (2 / rows) ** 0.5, (rows, columns)) for rows, columns in shapes]
    return 0, weights, [np.zeros(shape) for shape in shapes], generator


def learn(weights, velocities, points, labels):
    """One step of gradient descent. Returns the batch's loss."""
    inputs = [points]
    for weight in weights[:-1]:
        inputs.append(np.maximum(inputs[-1] @ weight, 0))
    scores = inputs[-1] @ weights[-1]
    chances = np.exp(scores - scores.max(axis=1, keepdims=True))
    chances /= chances.sum(axis=1, keepdims=True)
    error = (chances - np.eye(CLASSES)[labels]) / len(labels)
    for weight, velocity, given in reversed(list(zip(weights, velocities, inputs, strict=True))):
        velocity[:] = MOMENTUM * velocity - RATE * given.T @ error
        error = error @ weight.T * (given > 0)
        weight += velocity
    return -np.log(chances[np.arange(len(labels)), labels]).mean()


def main(epochs):
    points, labels = spirals()
    epoch, weights, velocities, generator = (
        pickle.loads(STATE.read_bytes()) if STATE.exists() else fresh_state()
    )
    while epoch < epochs:
        epoch += 1
        batches = generator.permutation(POINTS).reshape(-1, BATCH)
        loss = np.mean([learn(weights, velocities, points[batch], labels[batch]) for batch in batches])
        print(f"epoch {epoch} loss {loss:.12f}")
        if guest.due():
            STATE.write_bytes(pickle.dumps((epoch, weights, velocities, generator)))
            sys.exit(85)  # it is saved, and started again
    np.save("weights.npy", np.concatenate([weight.ravel() for weight in weights]))


main(int(sys.argv[1]))
