"""An ordinary Lightning script, which knows nothing of Tidepool."""

import lightning
import torch


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        layers = (torch.nn.Linear(32, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
        self.network = torch.nn.Sequential(*layers)

    def training_step(self, batch, index):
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
    enable_checkpointing=False,
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
)
trainer.fit(model, torch.utils.data.DataLoader(batches, None))
with open("weights.txt", "w") as file:
    print([weights.tolist() for weights in model.parameters()], file=file)
