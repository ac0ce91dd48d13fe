#include "pattern_probe/pattern.hpp"

#include <algorithm>
#include <regex>
#include <stdexcept>

namespace rankscan::benchmarks {
namespace {

struct PatternShape {
  int host;
  int host_count;
  int radix;
  std::size_t vector_bytes;
};

std::vector<Round> build_dissemination(const PatternShape& shape, bool is_gathering) {
  std::vector<Round> rounds;
  for (int skip = 1; skip < shape.host_count; skip *= shape.radix) {
    Round& round = rounds.emplace_back();
    for (int distance = skip; distance < std::min(skip * shape.radix, shape.host_count); distance += skip) {
      const std::size_t bytes = shape.vector_bytes * (is_gathering ? std::min(skip, shape.host_count - distance) : 1);
      round.sends.push_back({(shape.host + distance) % shape.host_count, bytes});
      round.receives.push_back({(shape.host + shape.host_count - distance) % shape.host_count, bytes});
    }
  }
  return rounds;
}

// Returns the greatest divisor of `count` in [2, radix], or else its least divisor above `radix`.
int choose_group_size(int count, int radix) {
  for (int size = radix; size > 1; --size) {
    if (count % size == 0) {
      return size;
    }
  }
  int size = radix;
  while (count % size != 0) {
    ++size;
  }
  return size;
}

std::vector<Round> build_butterfly(const PatternShape& shape) {
  std::vector<Round> rounds;
  for (int skip = 1; skip < shape.host_count;) {
    const int group_size = choose_group_size(shape.host_count / skip, shape.radix);
    const int digit = shape.host / skip % group_size;
    Round& round = rounds.emplace_back();
    for (int offset = 1; offset < group_size; ++offset) {
      round.sends.push_back({shape.host + ((digit + offset) % group_size - digit) * skip, shape.vector_bytes});
    }
    round.receives = round.sends;
    skip *= group_size;
  }
  return rounds;
}

std::vector<Round> build_tree(const PatternShape& shape) {
  std::vector<Round> rounds;
  for (int skip = 1; skip < shape.host_count; skip *= shape.radix) {
    Round& round = rounds.emplace_back();
    const int parent = shape.host - shape.host % (skip * shape.radix);
    if (parent == shape.host) {
      for (int child = parent + skip; child < std::min(parent + skip * shape.radix, shape.host_count); child += skip) {
        round.receives.push_back({child, shape.vector_bytes});
      }
    } else if (shape.host % skip == 0) {
      round.sends.push_back({parent, shape.vector_bytes});
    }
  }
  for (std::size_t level = rounds.size(); level-- > 0;) {
    Round round{.sends = rounds[level].receives, .receives = rounds[level].sends};
    for (std::vector<Transfer>* transfers : {&round.sends, &round.receives}) {
      for (Transfer& transfer : *transfers) {
        transfer.bytes *= 2;
      }
    }
    rounds.push_back(round);
  }
  return rounds;
}

}  // namespace

std::vector<Round> build_pattern(const std::string& specification, int host, int host_count, std::size_t vector_bytes) {
  const std::string text = specification == "doubling" ? "dissemination:2" : specification;
  std::smatch match;
  if (!std::regex_match(text, match, std::regex("(dissemination|all-gather|butterfly|tree):([2-9]|[1-9][0-9]{1,3})"))) {
    throw std::invalid_argument("pattern '" + specification +
                                "': expected doubling, or dissemination, all-gather, butterfly or tree with :RADIX");
  }
  const PatternShape shape{host, host_count, std::stoi(match[2]), vector_bytes};
  if (match[1] == "butterfly") {
    return build_butterfly(shape);
  }
  return match[1] == "tree" ? build_tree(shape) : build_dissemination(shape, match[1] == "all-gather");
}

}  // namespace rankscan::benchmarks
