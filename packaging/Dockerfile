# Build it in an unpacked release. docs/deploy.md has the steps around it.
FROM eclipse-temurin:17-jre
COPY bin /opt/switchyard/bin
COPY lib /opt/switchyard/lib
ENV PATH=/opt/switchyard/bin:$PATH
USER 7400:7400
EXPOSE 7400 7401 7402
ENTRYPOINT ["switchyard"]
