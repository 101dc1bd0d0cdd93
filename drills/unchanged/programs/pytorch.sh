#: conda = ["python=3.11", "pip"]
#: pip = ["torch==2.13.0", "numpy"]
#: cores = 2
cat >train.py <<'END'
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

torch.manual_seed(1)
images = torch.randn(4096, 1, 28, 28)
loader = DataLoader(TensorDataset(images, images[:, 0, :10].sum(2).argmax(1)), 64, shuffle=True, num_workers=2)
model = nn.Sequential(nn.Conv2d(1, 16, 3), nn.ReLU(), nn.Dropout(0.1), nn.Flatten(), nn.Linear(16 * 26 * 26, 10))
optimizer = torch.optim.Adam(model.parameters())
for epoch in range(20):
    for batch, labels in loader:
        optimizer.zero_grad()
        (loss := nn.functional.cross_entropy(model(batch), labels)).backward()
        optimizer.step()
    print(epoch, loss.item())
torch.save(model.state_dict(), "model.pt")
END
python train.py
