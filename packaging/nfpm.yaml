name: palisade
arch: ${ARCH}
version: ${VERSION}
section: admin
priority: optional
maintainer: Palisade project <palisade@palisade.invalid>
homepage: https://github.com/palisade-cloud/palisade
license: Apache-2.0
recommends: [ca-certificates]
suggests: [qemu-system-x86, qemu-utils]
description: |-
  control plane for tenant virtual machines
  Runs tenants' VMs on your own Linux servers through one API, and rolls
  access rules out to every host without a moment of wrongly allowed traffic.
scripts:
  postinstall: packaging/deb/postinst
  preremove: packaging/deb/prerm
  postremove: packaging/deb/postrm
contents:
  - {src: "${STAGE}/palisade", dst: /usr/bin/palisade, expand: true}
  - {src: "${STAGE}/palisade-bridge", dst: /usr/bin/palisade-bridge, expand: true}
  - {src: "${STAGE}/palisade-bridge-0.6", dst: /usr/bin/palisade-bridge-0.6, expand: true}
  - {src: packaging/*.service, dst: /lib/systemd/system/}
  - {src: packaging/50-palisade.conf, dst: /usr/lib/sysctl.d/50-palisade.conf}
  - {src: dist/completions/palisade.bash, dst: /usr/share/bash-completion/completions/palisade}
  - {src: dist/completions/palisade.zsh, dst: /usr/share/zsh/vendor-completions/_palisade}
  - {src: dist/completions/palisade.fish, dst: /usr/share/fish/vendor_completions.d/palisade.fish}
  - {src: LICENSE, dst: /usr/share/doc/palisade/copyright}
  - {src: "${STAGE}/THIRD-PARTY", dst: /usr/share/doc/palisade/THIRD-PARTY, expand: true}
  - {src: CHANGELOG.md, dst: /usr/share/doc/palisade/CHANGELOG.md}
  - {src: packaging/alerts.yml, dst: /usr/share/palisade/alerts.yml}
  - {src: packaging/dashboard.json, dst: /usr/share/palisade/dashboard.json}
  - {src: packaging/bird.conf, dst: /usr/share/palisade/bird.conf}
  - {src: docs, dst: /usr/share/doc/palisade/docs, type: tree}
