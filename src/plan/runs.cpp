#include "plan/runs.hpp"

#include <algorithm>

namespace rankscan::plan {

Runs RunFolder::fold_runs(Runs runs, PrefixDemand demand) {
  std::ranges::sort(runs, {}, [](const Partial& run) { return run.ranks.first; });
  Runs folded;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const Partial& run = runs[index];
    if (folded.empty() || folded.back().ranks.end != run.ranks.first) {
      folded.push_back(run);
      continue;
    }
    const bool keeps_fold = demand == PrefixDemand::kFew || folded.back().ranks.first == origin_;
    predecessors_[run.ranks.first] = keeps_fold ? folded.back() : runs[index - 1];
    folded.back() = algebra_.combine(folded.back(), run);
  }
  return folded;
}

Partial RunFolder::get_prefix(int first_rank) {
  std::vector<Partial*> chain;
  for (int rank = first_rank; rank > origin_; rank = chain.back()->ranks.first)
    chain.push_back(&predecessors_.at(rank));
  Partial prefix;
  for (; !chain.empty(); chain.pop_back()) prefix = *chain.back() = algebra_.combine(prefix, *chain.back());
  return prefix;
}

}  // namespace rankscan::plan
