# 4701: promises were weakened after failing runs

State: open. Found by independent review of 0.5.0.

The README now lists the losses and wrong answers that the guarantees call "not promised". The disagreements between pages have not been gone through.
