#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "cli/bird.h"
#include "cli/command.h"
#include "cli/output.h"
#include "host/arbiter/etcd_store.h"
#include "host/config/objections.h"
#include "host/config/parts.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"

namespace hitless::cli {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, std::string>;

constexpr std::array kNodes = {"a", "b"};

std::string NewSecret() {
  using host::RandomNumber;
  return fmt::format("{:016x}{:016x}{:016x}{:016x}\n", RandomNumber(), RandomNumber(), RandomNumber(), RandomNumber());
}

// A JSON string or list of strings is also TOML.
std::string Quoted(const Json& value) { return value.dump(); }

std::string OneOrList(const std::vector<std::string>& values) {
  return values.size() == 1 ? Quoted(values.front()) : Quoted(values);
}

std::string ArbiterTable(const InitOptions& options) {
  if (options.etcd.empty()) return fmt::format("endpoints = [{}]\n", Quoted(options.embedded));
  return fmt::format("kind = \"etcd\"\nendpoints = {}\nuser = {}\npassword_file = \"etcd.password\"\n{}{}",
                     Quoted(options.etcd), Quoted("hitless-" + options.pair),
                     options.etcd_ca_file.empty() ? "" : "ca_file = \"etcd-ca.pem\"\n",
                     options.etcd_in_clear ? "password_in_clear = true\n" : "");
}

std::string SteeringOf(const InitOptions& options) {
  if (!options.steering.empty()) return options.steering;
  return options.interfaces.empty() ? "plain" : "adoption";
}

Json Warnings(const InitOptions& options) {
  if (SteeringOf(options) != "plain") return Json::array();
  return Json::array({fmt::format(
      "No address will move to the surviving machine{}. When a machine dies, a peer with factory timers and neither "
      "ASCONF nor quick failover then waits 63 s, and not 3. `hitless status` will count such associations.",
      options.steering.empty() ? ", because adoption needs --interface" : "")});
}

constexpr int kPortsPerInstance = 10;

// An instance has the folders that hitless@.service makes for it, and ports of its own.
std::string FoldersAndPorts(const InitOptions& options) {
  const host::Config usual;
  std::string text;
  for (const auto& [key, given, parent] :
       {std::tuple("state_dir", options.state_dir, usual.state_dir), {"run_dir", options.run_dir, usual.run_dir}}) {
    if (given.empty() && options.instance == 0) continue;
    text += fmt::format("{} = {}\n", key, Quoted(given.empty() ? parent.string() + "@" + options.pair : given));
  }
  if (options.instance == 0) return text;
  const int shift = kPortsPerInstance * options.instance;
  return text + fmt::format("\n[ports]\nlink = {}\napplication = {}\nadmin = {}\n", usual.ports.link + shift,
                            usual.ports.application + shift, usual.ports.admin + shift);
}

std::string Configuration(const InitOptions& options, std::string_view node) {
  std::string text = fmt::format(
      "# The same on both machines, but for `node`. After a change: hitless check, then hitless reload.\n"
      "pair = {}\nnode = \"{}\"\nkey_file = \"pair.key\"\n",
      Quoted(options.pair), node);
  text += FoldersAndPorts(options);
  for (size_t side = 0; side < kNodes.size(); ++side) {
    std::vector<std::string> service, routers;
    for (const auto& network : options.service) service.push_back(network[side]);
    for (const auto& network : options.router) routers.push_back(network[side]);
    text += fmt::format("\n[nodes.{}]\nservice = {}\n", kNodes[side], OneOrList(service));
    if (!options.interfaces.empty()) text += fmt::format("interface = {}\n", OneOrList(options.interfaces));
    if (!routers.empty()) text += fmt::format("router = {}\n", OneOrList(routers));
    text += fmt::format("link = {}\nmanagement = {}\n", Quoted(options.link[side]), Quoted(options.management[side]));
  }
  text += "\n[arbiter]\n" + ArbiterTable(options);
  text += "\n[link]\nfallback = true  # The log may use the management network while the link fails it.\n";
  if (SteeringOf(options) != "plain") text += fmt::format("\n[steering]\n{} = true\n", SteeringOf(options));
  if (options.local_as != 0) {
    text += fmt::format("\n[bgp]\nlocal_as = {}\nrouter_as = {}\n", options.local_as, options.router_as);
  }
  if (!options.spares[0].empty()) {
    text += fmt::format("\n[spares]\nlink_interface = {}\nmanagement_interface = {}\n", Quoted(options.spares[0]),
                        Quoted(options.spares[1]));
  }
  const bool has_pool = !options.backends.empty();
  text += has_pool ? fmt::format("\n[pool.{}]\nbackends = {}\n", options.application, Quoted(options.backends))
                   : fmt::format("\n[[application]]\nname = {}\nkey_file = {}\n", Quoted(options.application),
                                 Quoted(options.application + ".key"));
  return text + fmt::format("\n[[listener]]\nport = {}\ntransport = {}\n{} = {}\n", options.port,
                            Quoted(options.transport), has_pool ? "pool" : "application", Quoted(options.application));
}

std::string EtcdUserScript(const std::string& pair) {
  const std::string user = "hitless-" + pair;
  std::string script = fmt::format(
      "#!/bin/sh\n# Adds a user who can touch this pair's keys and no others. Set ETCDCTL_* to reach etcd as root.\n"
      "set -e\n# An editor may have added a byte order mark, which is no part of the password.\n"
      "password=$(sed '1s/^\\xef\\xbb\\xbf//' \"$(dirname \"$0\")/etcd.password\")\n"
      "printf '%s\\n' \"$password\" | etcdctl user add {0} --interactive=false\n"
      "etcdctl role add {0}\netcdctl user grant-role {0} {0}\n",
      user);
  for (const std::string& prefix : host::arbiter::EtcdPrefixes(pair)) {
    script += fmt::format("etcdctl role grant-permission {} --prefix readwrite {}\n", user, prefix);
  }
  return script;
}

Files FilesFor(const InitOptions& options) {
  // The first line keeps the library to this pair, also on a Unix socket, where no key is asked for.
  Files shared = {{"pair.key", NewSecret()}}, files;
  if (const std::string key = options.application + ".key"; options.backends.empty())
    files["application/" + key] = shared[key] = "pair " + options.pair + "\n" + NewSecret();
  if (!options.etcd.empty()) {
    files["arbiter/etcd.password"] = shared["etcd.password"] = NewSecret();
    files["arbiter/add-user.sh"] = EtcdUserScript(options.pair);
    if (!options.etcd_ca_file.empty()) std::getline(std::ifstream(options.etcd_ca_file), shared["etcd-ca.pem"], '\0');
  }
  for (const fs::path node : kNodes) {
    files[node / "hitless.toml"] = Configuration(options, node.string());
    for (const auto& [name, content] : shared) files[node / name] = content;
  }
  return files;
}

absl::Status WriteFiles(const fs::path& folder, const Files& files) {
  for (const auto& [name, content] : files) {
    mkdir((folder / name).parent_path().c_str(), 0700);
    if (!(std::ofstream(folder / name) << content << std::flush)) {
      return host::SystemError("write " + (folder / name).string());
    }
  }
  return absl::OkStatus();
}

// The files are then read as the gateways would read them, which is the one test of what was given. Those that follow
// from them are added.
absl::Status WriteAndCheck(const InitOptions& options, const fs::path& folder, Files& files) {
  if (!options.etcd_in_clear && host::arbiter::ExposesPassword({.endpoints = options.etcd, .user = options.pair})) {
    return absl::InvalidArgumentError(
        "the pair's password would travel to etcd in clear; use https:// and --etcd-ca-file, or say --etcd-in-clear");
  }
  if (absl::Status status = WriteFiles(folder, files); !status.ok()) return status;
  for (const fs::path node : kNodes) {
    const absl::StatusOr<host::Config> config = host::LoadConfig(folder / node / "hitless.toml");
    if (!config.ok()) {
      return absl::InvalidArgumentError("Those options do not make a valid pair:\n" +
                                        std::string(config.status().message()));
    }
    const std::vector<std::string> objections = host::ObjectionsTo(*config, std::chrono::system_clock::now());
    if (!objections.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("Those options do not make a valid pair:\n{}", fmt::join(objections, "\n")));
    }
    options.etcd.empty() ? files["arbiter/" + options.pair + ".key"] = host::DerivedKeyText(config->key, "arbiter")
                         : files["fleet/" + options.pair + ".key"] = host::DerivedKeyText(config->key, "admin");
    if (config->bgp) files[node / "bird.conf"] = BirdConfiguration({&*config, 1}, config->self().management).value();
  }
  return WriteFiles(folder, files);
}

void PrintNextSteps(const InitOptions& options, const std::string& folder) {
  fmt::print("Wrote {}/. It holds secrets: copy it safely, then delete it.\n\n", folder);
  if (options.etcd.empty()) {
    fmt::print(
        "1. On a third machine, put arbiter/{}.key in /etc/hitless/arbiter, readable by the group hitless.\n"
        "   Start or restart the unit hitless-arbiter, which listens on port 7413, or run:\n"
        "     hitless arbiter --listen {} --data /var/lib/hitless-arbiter --key-dir /etc/hitless/arbiter\n",
        options.pair, options.embedded);
  } else {
    fmt::print("1. As etcd's root, with etcd's authentication on, run: sh {}/arbiter/add-user.sh\n", folder);
  }
  fmt::print(
      "2. Copy a/* to /etc/hitless on {}, and b/* on {}. Let the user hitless, and nobody else, read them.\n"
      "3. On both, start the unit hitless, or `hitless run`. Then try `hitless doctor` and `hitless status`.\n",
      options.management[0], options.management[1]);
  if (options.backends.empty()) {
    fmt::print("4. Give application/{}.key to your application, with port {} of both machines as its endpoints.\n",
               options.application, host::Config().ports.application + kPortsPerInstance * options.instance);
  } else {
    fmt::print("4. Let the backends accept both service addresses. `hitless backends` shows their health.\n");
  }
  if (options.instance != 0) {
    fmt::print(
        "For this instance, that folder is /etc/hitless/{0} and the unit hitless@{0}. Give commands its file with "
        "--config.\n",
        options.pair);
  }
  if (!options.etcd.empty()) fmt::print("Put fleet/{}.key in the --key-dir of `hitless fleet`.\n", options.pair);
  if (options.local_as != 0) {
    fmt::print("Before step 3, install bird2 on both, move bird.conf to /etc/bird, and run `birdc configure`.\n");
  }
  if (options.steering.empty() && SteeringOf(options) == "adoption") {
    fmt::print(
        "\nA survivor will adopt its mate's addresses. If they cannot move, begin again with --steering plain.\n");
  }
  for (const Json& warning : Warnings(options)) fmt::print("\nWARNING: {}\n", Text(warning));
}

}  // namespace

Outcome Init(InitOptions options, Format format) {
  if (options.application.empty()) options.application = options.backends.empty() ? "echo" : "servers";
  if (!host::IsName(options.pair) || !host::IsName(options.application) || options.application == "pair") {
    return absl::InvalidArgumentError(
        "a name is 1 to 64 letters, digits, '-' and '_', and an application's is not \"pair\"");
  }
  const std::string folder = options.folder.empty() ? options.pair : options.folder;
  umask(0077);
  // Never into an old folder: new keys over old ones would split a running pair.
  if (mkdir(folder.c_str(), 0700) != 0) return host::SystemError("make the new folder " + folder + " (see --out)");
  Files files = FilesFor(options);
  if (absl::Status status = WriteAndCheck(options, folder, files); !status.ok()) {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
    return status;
  }
  Json names = Json::array();
  for (const auto& [name, content] : files) names.push_back(name.string());
  format == Format::kJson ? PrintJson({{"folder", folder}, {"files", names}, {"warnings", Warnings(options)}})
                          : PrintNextSteps(options, folder);
  return Exit::kDone;
}

}  // namespace hitless::cli
