//! Replay of past states, explanation and verification.
