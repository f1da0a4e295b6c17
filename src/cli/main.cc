#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/command.h"

namespace hitless::cli {

Exit Fail(const absl::Status& status, Exit exit) {
  std::cerr << status.message() << '\n';
  return exit;
}

namespace {

// Declares the subcommands, and runs the one that is chosen.
class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", HITLESS_VERSION);
    app_.require_subcommand(1);
    app_.footer("Exit status: 0 done, 1 failed or refused, 2 bad usage or configuration, 3 (status only) unprotected.");

    Add("run", "Run this machine's gateway, until SIGTERM. A primary switches over before it stops.", Run);
    Add("check", "Check a configuration file, naming the line and the mend for each mistake.", Check);
    WithJson(Add("status", "Show this machine's role, and whether the pair is protected.",
                 [this](const host::Config& config) { return Status(config, json_); }));
    WithJson(Add("switchover", "Swap the roles without losing anything, or say why that cannot be done.",
                 [this](const host::Config& config) { return Switchover(config, json_); }));
    AddArbiter();
  }

  Exit Execute(int count, char** arguments) {
    try {
      app_.parse(count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? Exit::kDone : Exit::kBadUsage;
    }
    return exit_;
  }

 private:
  // A subcommand that needs the configuration.
  CLI::App* Add(const char* name, const char* help, std::function<Exit(const host::Config&)> command) {
    CLI::App* subcommand = app_.add_subcommand(name, help);
    subcommand->add_option("-c,--config,file", config_file_, "The configuration file")
        ->envname("HITLESS_CONFIG")
        ->type_name("FILE")
        ->capture_default_str();
    return subcommand->callback([this, command] {
      const absl::StatusOr<host::Config> config = host::LoadConfig(config_file_);
      exit_ = config.ok() ? command(*config) : Fail(config.status(), Exit::kBadUsage);
    });
  }

  void WithJson(CLI::App* subcommand) { subcommand->add_flag("--json", json_, "Print JSON"); }

  void AddArbiter() {
    CLI::App* arbiter = app_.add_subcommand("arbiter", "Run the embedded arbiter, on a third machine, until SIGTERM.");
    arbiter->add_option("--listen", arbiter_.listen, "Where to answer, over UDP")
        ->type_name("ADDRESS:PORT")
        ->required();
    arbiter->add_option("--data", arbiter_.data, "The folder for its records")->type_name("DIR")->required();
    CLI::Option_group* keys = arbiter->add_option_group("Keys");
    keys->add_option("--key-file", arbiter_.key_file, "The key of every pair that has none in --key-dir")
        ->type_name("FILE");
    keys->add_option("--key-dir", arbiter_.key_dir, "A folder with a file PAIR.key for each pair")
        ->check(CLI::ExistingDirectory);
    keys->require_option(1, 2);
    arbiter->add_flag("--new-identity", arbiter_.new_identity,
                      "Give this once, after restoring the folder from a copy");
    arbiter->callback([this] { exit_ = Arbiter(arbiter_); });
  }

  CLI::App app_{"Hitless keeps SCTP associations alive through the failure of either of two machines.", "hitless"};
  std::string config_file_ = "/etc/hitless/hitless.toml";
  bool json_ = false;
  ArbiterOptions arbiter_;
  Exit exit_ = Exit::kDone;
};

}  // namespace
}  // namespace hitless::cli

int main(int count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A journal that reaches a size limit has failed; the gateway has not.
  return static_cast<int>(hitless::cli::CommandLine().Execute(count, arguments));
}
