#include "host/spare/service_note.h"

#include <fmt/core.h>

#include <fstream>

#include "host/system/durable_file.h"
#include "host/wal/wal_folder.h"

namespace hitless::host {
namespace {

std::filesystem::path NotePath(const Repertoire& repertoire) {
  return SpareFolder(repertoire.pairs().front().state_dir) / "serving.txt";
}

std::string Line(const Config& config, Side side) { return config.pair + " " + config.machines[Index(side)].name; }

}  // namespace

std::optional<pair::Spare::Place> ReadServiceNote(const Repertoire& repertoire) {
  std::string line;
  if (!std::getline(std::ifstream(NotePath(repertoire)), line) && repertoire.has_own_side()) {
    return pair::Spare::Place{0, repertoire.pairs().front().node.pair.side};
  }
  for (size_t pair = 0; pair < repertoire.pairs().size(); ++pair) {
    for (const Side side : kSides) {
      const bool can_serve = repertoire.candidates()[pair].names[Index(side)].has_value();
      if (can_serve && line == Line(repertoire.pairs()[pair], side)) return pair::Spare::Place{pair, side};
    }
  }
  return std::nullopt;
}

pair::MachineName ReadNotedName(const Repertoire& repertoire) {
  std::ifstream file(NotePath(repertoire));
  std::string name;
  if (!std::getline(std::getline(file, name), name)) return repertoire.name();
  return pair::GivenName(name) == repertoire.name() && !file.eof() ? name : repertoire.full_name();
}

absl::Status WriteServiceNote(const Repertoire& repertoire, std::optional<pair::Spare::Place> place) {
  const std::string text = place ? Line(repertoire.pairs()[place->pair], place->side) : "nothing";
  absl::Status status = ReplaceFile(NotePath(repertoire), text + "\n" + repertoire.full_name() + "\n");
  if (place) status.Update(repertoire.NoteName());
  return status;
}

// A folder that cannot be surveyed is left to its gateway, which says what is wrong.
std::optional<pair::Spare::Place> FindSideWithWal(const Repertoire& repertoire,
                                                  const std::set<std::filesystem::path>& visited) {
  for (size_t pair = 0; pair < repertoire.pairs().size(); ++pair) {
    const std::filesystem::path folder = repertoire.StateDirOf(pair);
    if (std::error_code unseen; visited.contains(folder) || (!std::filesystem::exists(folder, unseen) && !unseen))
      continue;
    const absl::StatusOr<WalFolder> found = WalFolder::Survey(folder);
    if (found.ok() && found->segments.empty() && found->unreadable.empty()) continue;
    const Side side = repertoire.pairs()[pair].node.pair.side;
    return pair::Spare::Place{pair, repertoire.candidates()[pair].names[Index(side)] ? side : Other(side)};
  }
  return std::nullopt;
}

std::optional<pair::Spare::Claim> ReadClaimNote(const Repertoire& repertoire) {
  std::ifstream file(NotePath(repertoire));
  std::string word, name;
  pair::Spare::Claim claim{};
  if (!(file >> word >> claim.pair >> name >> claim.store >> claim.revision) || word != "claim:") return std::nullopt;
  const std::vector<Config>& pairs = repertoire.pairs();
  if (claim.pair >= pairs.size() || pairs[claim.pair].pair != name) {  // The files have changed meanwhile.
    claim.pair = std::ranges::find(pairs, name, &Config::pair) - pairs.begin();
  }
  return claim.pair < pairs.size() ? std::optional(claim) : std::nullopt;
}

absl::Status WriteClaimNote(const Repertoire& repertoire, const pair::Spare::Claim& claim) {
  return ReplaceFile(NotePath(repertoire),
                     fmt::format("claim: {} {} {} {}\n", claim.pair, repertoire.pairs()[claim.pair].pair, claim.store,
                                 claim.revision));
}

}  // namespace hitless::host
