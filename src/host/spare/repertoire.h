#pragma once

#include <set>

#include "host/config/config.h"
#include "pair/spare.h"

namespace hitless::host {

// The sides that a machine can serve: those of its configurations whose link and management segments it is on.
// A file says which interfaces and routers its `node` has. They serve for the other side too, if that side's service
// addresses can be held there.
class Repertoire {
 public:
  // `own` is the configuration of a machine that has a side of its own. A path may be a folder of files.
  static absl::StatusOr<Repertoire> Load(const std::optional<Config>& own, std::vector<std::filesystem::path> paths,
                                         const std::string& name);

  const std::string& name() const { return name_; }
  pair::MachineName full_name() const { return name_ + "@" + address_.ToString(); }
  const std::vector<Config>& pairs() const { return pairs_; }  // its own first
  // Why some other pairs' files cannot be used. That must not keep a machine from its own side.
  const std::vector<std::string>& passed_over() const { return passed_over_; }
  bool has_own_side() const { return has_own_side_; }
  const std::vector<pair::Spare::Candidate>& candidates() const { return candidates_; }

  absl::StatusOr<Config> ReadAgain(size_t pair) const;
  // From the files as they are now, if those can be used: a gateway's reload may have changed the key or the arbiter.
  std::vector<Config> PairsAsTheyAre() const;
  Config PairAsItIs(size_t pair) const { return ReadAgain(pair).value_or(pairs_[pair]); }
  // From the file as it is now, for a gateway to run with. A side is held under the name that it was claimed by.
  absl::StatusOr<Config> ConfigFor(pair::Spare::Place place, const pair::MachineName& claimed_as) const;
  Seat SeatAt(pair::Spare::Place place) const;
  std::vector<MachineId> NamesIn(size_t pair) const;  // under which this machine may have held either side
  // Before it serves under its present name, so that it still answers for that if its address changes.
  absl::Status NoteName() const;
  std::filesystem::path StateDirOf(size_t pair) const;  // on this machine, whichever side it serves
  // The configuration under which the spare answers for itself, at the machine's own address.
  Config AdminConfig() const { return AdminConfig(pairs_.front()); }
  Config AdminConfig(Config config) const;

 private:
  absl::Status Add(Config config);
  std::filesystem::path NamesPath() const { return SpareFolder(pairs_.front().state_dir) / "names.txt"; }
  bool Serves(const std::string& pair, Side side) const;

  std::string name_;
  std::set<pair::MachineName> former_names_;
  bool has_own_side_ = false;
  IpAddress address_;  // the machine's own, on the management network
  std::vector<Config> pairs_;
  std::vector<std::string> passed_over_;
  std::vector<pair::Spare::Candidate> candidates_;
};

}  // namespace hitless::host
