"""Compares rankscan with MPI and with hardware floors on one machine."""
