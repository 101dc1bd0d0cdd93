"""What a ledger that may have lost writes must learn before it is believed (rule 15)."""
