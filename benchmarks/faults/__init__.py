"""The parts of failover.py."""
