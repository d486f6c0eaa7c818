# The documentation site: `./x docs` builds it in target/site. Paths are the repository's own, so a
# link that works in a clone works on the site: see packaging/site_pages.py.
site_name: Driftsum
site_description: Multi-host all-reduce that keeps its speed when links or ranks fall behind
site_dir: target/site
use_directory_urls: false
hooks: [packaging/site_pages.py]

strict: true
validation:
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn
not_in_nav: |
  *
  !/docs/*.md

theme:
  name: material
  font: false
  features: [content.code.copy, navigation.footer, navigation.sections, search.highlight]
  palette:
    - media: "(prefers-color-scheme: light)"
      primary: blue grey
    - media: "(prefers-color-scheme: dark)"
      primary: blue grey
      scheme: slate
extra_css: [packaging/site.css]

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      # The same anchors as GitHub's.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            filters: ["!^_"]
            heading_level: 3
            members_order: source
            separate_signature: true
            show_root_heading: true
            show_root_full_path: false
            show_signature_annotations: true
            show_source: false

nav:
  - Overview: README.md
  - Tutorials:
      - Find a slow cable: docs/tutorial-slow-cable.md
      - Port a training script: docs/tutorial-porting.md
  - Using it:
      - The API: docs/api.md
      - PyTorch: docs/pytorch.md
      - Checkpoints: docs/checkpoints.md
      - Replica: docs/replica.md
      - The contract: docs/contract.md
      - Training frameworks: docs/frameworks.md
      - C: docs/c.md
      - Launchers: docs/launchers.md
  - Running it:
      - Operating a job: docs/operating.md
      - Security: docs/security.md
      - Scale: docs/scale.md
      - Compression: docs/compression.md
      - RDMA: docs/rdma.md
      - The plugin for NCCL: docs/nccl.md
  - Reference:
      - API reference: docs/reference.md
      - Settings: docs/settings.md
      - Errors: docs/errors.md
      - The wire protocol: docs/wire.md
      - Compatibility: docs/compatibility.md
      - Glossary: docs/glossary.md
  - How it works:
      - Architecture: docs/architecture.md
      - A guided tour: docs/tour.md
      - Safety: docs/safety.md
      - Congestion control: docs/congestion.md
      - The agent: docs/agent.md
      - Related work: docs/related-work.md
      - The design journal: journal/README.md
  - How it is checked:
      - Every promise: docs/promises.md
      - The lab: docs/lab.md
      - Scenarios: scenarios/README.md
      - The simulator: docs/simulator.md
      - An independent check: testing/checks/README.md
  - The project:
      - Contributing: CONTRIBUTING.md
      - Reporting a vulnerability: SECURITY.md
      - Changelog: CHANGELOG.md
