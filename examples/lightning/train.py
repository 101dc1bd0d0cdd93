"""An ordinary Lightning script, which knows nothing of Tidepool. It goes on from its last checkpoint file."""

import os

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint

LAST = "checkpoints/last.ckpt"


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        layers = (torch.nn.Linear(32, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
        self.network = torch.nn.Sequential(*layers)

    def training_step(self, batch, index):
        torch.manual_seed(self.global_step)  # Lightning's checkpoints do not hold the generator
        noisy = batch + 0.01 * torch.randn_like(batch)
        loss = torch.nn.functional.mse_loss(self.network(noisy), batch.sin().sum(1, keepdim=True))
        if self.trainer.is_last_batch:
            print(self.current_epoch, loss.item())
        return loss

    def configure_optimizers(self):
        return torch.optim.Adam(self.parameters())


torch.manual_seed(0)
model, batches = Model(), list(torch.randn(1000, 64, 32))
trainer = lightning.Trainer(
    max_epochs=30,
    callbacks=[ModelCheckpoint("checkpoints", save_last=True, enable_version_counter=False)],
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
)
trainer.fit(
    model, torch.utils.data.DataLoader(batches, None), ckpt_path=LAST if os.path.exists(LAST) else None
)
with open("weights.txt", "w") as file:
    print([weights.tolist() for weights in model.parameters()], file=file)
