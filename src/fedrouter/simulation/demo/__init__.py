"""`fedrouter demo`: a simulated cooperative on a real local cluster."""
