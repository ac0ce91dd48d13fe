// The program rankscan-agent.
#include "agent/standalone_agent.hpp"

int main() { return rankscan::agent::run_standalone_agent(); }
