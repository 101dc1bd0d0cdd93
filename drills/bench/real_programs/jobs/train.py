# mypy: ignore-errors
"""Trains a byte-level transformer of 57 million weights with AdamW, on Python's own library as text."""

import itertools
from pathlib import Path

import torch
from torch import nn

torch.manual_seed(1)
files = sorted(Path("/usr/lib").glob("python3.*/*.py"))
text = b"".join(file.read_bytes() for file in files if not file.is_symlink())  # one link leads into /etc
data = torch.frombuffer(bytearray(text), dtype=torch.uint8).long()
layers = nn.ModuleList(
    nn.TransformerEncoderLayer(768, 12, 3072, 0.0, "gelu", batch_first=True, norm_first=True)
    for _ in range(8)
)
embed, head = nn.Embedding(256, 768), nn.Linear(768, 256)
optimiser = torch.optim.AdamW(nn.ModuleList([embed, layers, head]).parameters(), 1e-4)
mask = nn.Transformer.generate_square_subsequent_mask(128)
for step in itertools.count():
    batch = torch.stack([data[at : at + 129] for at in torch.randint(len(data) - 129, (2,))])
    hidden = embed(batch[:, :-1])
    for layer in layers:
        hidden = layer(hidden, mask, is_causal=True)
    loss = nn.functional.cross_entropy(head(hidden).flatten(0, 1), batch[:, 1:].flatten())
    optimiser.zero_grad()
    loss.backward()
    optimiser.step()
    print("step", step, loss.item(), flush=True)
