#include "host/spare/repertoire.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "host/kernel/inspection.h"
#include "host/system/durable_file.h"

namespace hitless::host {
namespace {

namespace fs = std::filesystem;

std::string ShortHostName() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return {name.data(), std::find_if(name.data(), &name.back(), [](char each) { return each == '.' || each == 0; })};
}

std::set<fs::path> FilesIn(const std::vector<fs::path>& paths) {
  std::set<fs::path> files;
  for (const fs::path& path : paths) {
    std::error_code not_a_folder;
    for (const fs::path& file : fs::recursive_directory_iterator(path, not_a_folder)) {
      if (file.extension() == ".toml") files.insert(file);
    }
    if (not_a_folder) files.insert(path);
  }
  return files;
}

std::optional<IpAddress> OwnAddressBeside(const Config& config, Side side, pair::Network network) {
  return kernel::AddressBeside(config.machines[Index(side)].On(network), config.spares->interfaces[Index(network)]);
}

bool CanHoldMatesAddresses(const Config& config) {
  const auto same_subnet = [](const IpNetwork& own, const IpNetwork& mates) { return own.Contains(mates.address); };
  return config.self().service.size() == config.mate().service.size() &&
         (config.node.pair.adoption || std::ranges::equal(config.self().service, config.mate().service, same_subnet));
}

absl::Status Unfit(const Config& config, std::string_view why) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", config.file.string(), why));
}

}  // namespace

absl::StatusOr<Repertoire> Repertoire::Load(const std::optional<Config>& own, std::vector<fs::path> paths,
                                            const std::string& name) {
  Repertoire repertoire;
  repertoire.name_ = name.empty() ? ShortHostName() : name;
  if (!IsName(repertoire.name_)) {
    return absl::InvalidArgumentError("a machine's name is 1 to 64 letters, digits, '-' and '_'; give it another");
  }
  repertoire.has_own_side_ = own.has_value();
  if (absl::Status status = own ? repertoire.Add(*own) : absl::OkStatus(); !status.ok()) return status;
  for (const fs::path& file : FilesIn(paths)) {
    const absl::StatusOr<Config> config = LoadConfig(file);
    absl::Status added = config.status();
    if (config.ok() && !repertoire.Serves(config->pair, config->node.pair.side)) added = repertoire.Add(*config);
    if (added.ok()) continue;
    if (!own) return absl::InvalidArgumentError(added.message());
    repertoire.passed_over_.emplace_back(added.message());
  }
  if (repertoire.pairs_.empty()) return absl::InvalidArgumentError("there is no configuration of a pair to serve");
  std::ifstream noted(repertoire.NamesPath());
  for (std::string each; noted >> each;) {
    if (each != repertoire.full_name() && pair::GivenName(each) == repertoire.name_)
      repertoire.former_names_.insert(each);
  }
  return repertoire;
}

absl::Status Repertoire::Add(Config config) {
  if (!config.spares) return Unfit(config, "has no [spares] table, so its pair takes no spare");
  if (!pairs_.empty() && (config.state_dir != pairs_.front().state_dir || config.run_dir != pairs_.front().run_dir)) {
    return Unfit(config, "must have the same state_dir and run_dir as " + pairs_.front().file.string());
  }
  const bool is_own = has_own_side_ && pairs_.empty();
  auto candidate = pair::Spare::Candidate::For(config.node.pair);
  for (const Side side : kSides) {
    const std::optional<IpAddress> address = OwnAddressBeside(config, side, pair::Network::kManagement);
    if (!address || !OwnAddressBeside(config, side, pair::Network::kLink)) continue;
    if (Serves(config.pair, side) || (side != config.node.pair.side && !CanHoldMatesAddresses(config))) continue;
    if (pairs_.empty() && !candidate.names[0]) address_ = *address;
    candidate.names[Index(side)] = is_own && side == config.node.pair.side ? "" : full_name();
  }
  if (is_own ? !candidate.names[Index(config.node.pair.side)] : !candidate.names[0] && !candidate.names[1]) {
    return Unfit(config, fmt::format("this machine needs an address of its own on {}, in the subnets of the node's "
                                     "`link` and `management` addresses. The gateway adds those two itself",
                                     fmt::join(config.spares->interfaces, " and on ")));
  }
  pairs_.push_back(std::move(config));
  candidates_.push_back(candidate);
  return absl::OkStatus();
}

bool Repertoire::Serves(const std::string& pair, Side side) const {
  for (size_t index = 0; index < pairs_.size(); ++index) {
    if (pairs_[index].pair == pair && candidates_[index].names[Index(side)]) return true;
  }
  return false;
}

Seat Repertoire::SeatAt(pair::Spare::Place place) const {
  return {.side = place.side,
          .machine = *candidates_[place.pair].names[Index(place.side)],
          .own_pair = has_own_side_ && pairs_[place.pair].pair == pairs_.front().pair};
}

std::vector<MachineId> Repertoire::NamesIn(size_t pair) const {
  std::vector<MachineId> names = {{.name = full_name()}};
  for (const pair::MachineName& former : former_names_) names.push_back({.name = former});
  if (has_own_side_ && pairs_[pair].pair == pairs_.front().pair) names.push_back({pairs_.front().node.pair.side});
  return names;
}

absl::Status Repertoire::NoteName() const {
  return ReplaceFile(NamesPath(), fmt::format("{}\n{}\n", fmt::join(former_names_, "\n"), full_name()));
}

std::filesystem::path Repertoire::StateDirOf(size_t pair) const {
  const Config& config = pairs_[pair];
  const bool is_own = has_own_side_ && config.pair == pairs_.front().pair;
  return is_own ? config.state_dir : SpareFolder(config.state_dir) / config.pair;
}

absl::StatusOr<Config> Repertoire::ReadAgain(size_t pair) const {
  const Config& earlier = pairs_[pair];
  absl::StatusOr<Config> config = LoadConfig(earlier.file);
  if (!config.ok()) return config.status();
  if (config->pair != earlier.pair || !config->spares) return Unfit(*config, "is no longer that of a pair with spares");
  return config;
}

std::vector<Config> Repertoire::PairsAsTheyAre() const {
  std::vector<Config> current;
  for (size_t pair = 0; pair < pairs_.size(); ++pair) current.push_back(PairAsItIs(pair));
  return current;
}

absl::StatusOr<Config> Repertoire::ConfigFor(pair::Spare::Place place, const pair::MachineName& claimed_as) const {
  absl::StatusOr<Config> config = ReadAgain(place.pair);
  if (!config.ok()) return config.status();
  config->node.other_names = NamesIn(place.pair);
  Seat seat = SeatAt(place);
  if (!seat.machine.empty()) seat.machine = claimed_as;
  return Seated(*std::move(config), seat);
}

Config Repertoire::AdminConfig(Config config) const {
  config.machines[Index(config.node.pair.side)].management = address_;
  config.ports.admin = config.spares->port;
  config.run_dir = SpareFolder(config.run_dir);
  return config;
}

}  // namespace hitless::host
