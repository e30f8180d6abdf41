"""The firm's side of a round: log readers, release ledger, summarizer, uploader and local evaluation."""
