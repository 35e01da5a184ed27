//! Framed mutual-TLS connections and the event loop.
