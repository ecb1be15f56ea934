# The hub
